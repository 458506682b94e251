package proof_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const awkwardTables = `
	CREATE SCHEMA shard_0000;
	SET search_path = shard_0000;
	CREATE TYPE mood AS ENUM ('sad', 'so "so"');
	CREATE DOMAIN positive AS numeric(8,2) CHECK (VALUE > 0);
	CREATE TYPE stay AS (since timestamptz, price positive, moods mood[]);
	CREATE TABLE awkward (
		gone int, b bool, f4 float4, f8 float8, n numeric, m money, t text, c char(4), y bytea, d date, ts timestamp, tz timestamptz, tt timetz,
		i interval, j json, jb jsonb, x xml, ip inet, bits varbit, p point, r numrange, a int[], ta text[], e mood, s stay, rc regclass,
		g int GENERATED ALWAYS AS (length(t)) STORED);
	ALTER TABLE awkward DROP gone;
	CREATE TABLE "Odd ""name"" ü" ("a,b" text);
	CREATE EXTENSION intarray SCHEMA public;
	CREATE TABLE hiding (f4 float4, f8 float8, fs float8[], a int[]);
	CREATE EXTENSION cube SCHEMA public;
	CREATE DOMAIN rate AS float4;
	CREATE TYPE span AS RANGE (subtype = float8);
	CREATE TYPE reading AS (label text, "the ""value""" rate, ids int[], spans span_multirange, at point);
	CREATE TABLE holding (t point, e path, poly polygon, c public.cube, s span, rates rate[], r reading, rs reading[]);
	CREATE TABLE keyed (note text, id int PRIMARY KEY, n int);
	INSERT INTO keyed VALUES (repeat('x', 2000), 1, 1), (NULL, 2, 2), ('', 3, NULL);
	CREATE TABLE no_columns ();
	CREATE TABLE empty (id int);
	CREATE TABLE parent (id int);
	CREATE TABLE child (more text) INHERITS (parent);
	CREATE TABLE grandchild () INHERITS (child);
	CREATE TABLE public.abroad () INHERITS (parent);
	CREATE TABLE parted (id int) PARTITION BY RANGE (id);
	CREATE TABLE part PARTITION OF parted DEFAULT`

const awkwardRows = `
	SET search_path = shard_0000;
	INSERT INTO awkward VALUES
		(true, '-0', 'NaN', 1.0, -12.34, E'\\N\t\\\\ \n\r\b\f\013 \\. ünï \U0001F30A', 'a', '\x00ff5c', '0044-03-15 BC', '-infinity',
		 '1890-06-01 12:00 Europe/Amsterdam', '01:02+05:45', '-1 year +2 mons -3 days 04:05:06.7', '{"a": 1,  "a": 2}', '{"b": [1.10, "\u00e9"]}',
		 'text <b/> more', '10.0.0.1', '', '(0.1,NaN)', '[1.0,)', '[0:1][2:3]={{1,NULL},{3,4}}', '{"NULL",NULL,"a,b",""}', 'so "so"',
		 '("2024-02-03 04:05+09",3,"{sad}")', 'awkward'),
		(false, 1.17549435e-38, 0.30000000000000004, 1.00, 0, '', '', '\x', 'infinity', '2024-02-03 04:05:06.7', '0001-01-01 00:00+14', '24:00+00',
		 '24 hours', 'null', '1e3', '<?xml version="1.0" encoding="UTF-8"?><a>&amp;</a>', '::ffff:1.2.3.4/100', '0010', '(1,2)', 'empty', '{}', '{}', 'sad', '(,,)', 'pg_class');
	INSERT INTO awkward (t) SELECT repeat('x', n) FROM unnest('{55,56,57,1014,1015,1016,2038,2039,2040,3100,7200,100000}'::int[]) n;
	INSERT INTO awkward (t) VALUES (NULL), (NULL);
	INSERT INTO hiding VALUES ('-NaN', '-NaN', '{{NaN,NULL},{1,-NaN(0x5)}}', '{1}'::int[] OPERATOR(public.-) 1), ('NaN', 'NaN(0x1)', '{}', '{}');
	INSERT INTO holding SELECT p, path(polygon(box(p, p))), polygon(box(p, p)), public.cube(n), span(1, n), ARRAY[NULL, n::float4]::rate[], r, ARRAY[r, NULL, '(,,{},,)']
		FROM unnest('{-NaN,NaN(0x5),NaN,2}'::float8[]) n, point(n, 'NaN') p,
			LATERAL (SELECT ROW('NaN {}', n, CASE n WHEN 2 THEN '{1}'::int[] OPERATOR(public.-) 1 END, span_multirange(span(0, n)), p)::reading) whole (r);
	INSERT INTO holding DEFAULT VALUES;
	INSERT INTO "Odd ""name"" ü" VALUES (''), (NULL), ('\N');
	INSERT INTO no_columns SELECT FROM generate_series(1, 3);
	INSERT INTO parent VALUES (1);
	INSERT INTO child VALUES (1, 'one');
	INSERT INTO grandchild VALUES (2, 'two');
	INSERT INTO public.abroad VALUES (3);
	INSERT INTO parted VALUES (1)`

// It runs the commands of the reference page, with rows that came by the first copy and rows that came by the stream.
func TestAnAuditorNeedsNoneOfOurCode(t *testing.T) {
	t.Parallel()
	// The auditor's script must find the damage at the end by itself. A scan that came first would have the server refuse the read.
	noScans := func(c *config.Config) { c.Verify.Disabled = true }
	lab := labtest.Start(t, rig.Options{Shards: 2, Tune: noScans, Populate: func(ctx context.Context, lab *rig.Lab) error {
		return trial.Exec(ctx, lab.Leaders("east")[0].Conninfo, awkwardTables, awkwardRows)
	}})
	east, west := lab.Leaders("east")[0], lab.Leaders("west")[0]
	write := func(sql ...string) {
		pgtest.Must(t, trial.Exec(t.Context(), east.Conninfo, sql...))
		clock, err := trial.Ask[int64](t.Context(), east.Conninfo, `SELECT tidemark.clock()`)
		pgtest.Must(t, err)
		pgtest.Eventually(t, "it is in a sync point", func() bool {
			covered, err := trial.Ask[bool](t.Context(), west.Conninfo, `SELECT coalesce(max(u), 0) > $1::bigint + 100000 FROM tidemark.sync_points`, clock)
			pgtest.Must(t, err)
			return covered
		})
	}
	write(awkwardRows, `ALTER TABLE awkward ADD later text DEFAULT 'new'`,
		`SET tidemark.small_table_size = 0; ALTER TABLE keyed ADD born text DEFAULT 'new', DROP n; UPDATE keyed SET born = nullif(id, 1) WHERE id < 3`)

	root, dir := filepath.Dir(pgtest.BinDir()), t.TempDir()
	shell := func(script string) (string, error) {
		cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
		cmd.Dir = dir
		cmd.Env = append(os.Environ(), "PATH="+pgtest.BinDir()+":"+filepath.Join(root, "contrib/auditor")+":"+os.Getenv("PATH"),
			"TIDEMARK_CONFIG="+lab.ConfigPath(), "STANDBY="+west.Conninfo, "PRIMARY="+east.Conninfo,
			"PGTZ=Asia/Kathmandu", "PGDATESTYLE=SQL, DMY", "PGOPTIONS=-c bytea_output=escape -c IntervalStyle=iso_8601 -c extra_float_digits=0")
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	expect := func(passes bool, script string, says ...string) {
		t.Helper()
		out, err := shell(script)
		for _, text := range says {
			if (err == nil) != passes || !regexp.MustCompile(text).MatchString(out) {
				t.Fatalf("%s\nended with %v, and should say %q:\n%s", script, err, text, out)
			}
		}
	}
	page, err := os.ReadFile(filepath.Join(root, "docs/reference/checksum.md"))
	pgtest.Must(t, err)
	var commands string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		commands += block[1]
	}
	expect(true, commands, "OK, checksum", "Signature Verified Successfully", ` 32 awkward`, ` 2 parent`, "That is sync point")
	report, err := os.ReadFile(filepath.Join(dir, "proof.html"))
	if err != nil || !strings.Contains(string(report), "hashed again for this proof") {
		t.Fatalf("%v\n%s", err, report)
	}
	expect(true, `verify_shard.py --public-key signing.key.pub --restored proof.json shard_0000 "$PRIMARY"`, "That is sync point")

	for _, forge := range []string{
		`sed '2s/"number":[0-9]*/"number":1/' proof.json`,
		`head -2 proof.json; echo ', "statement": '; sed -n '2s/"number":[0-9]*/"number":1/p' proof.json; echo ', "Statement": '; tail -2 proof.json`,
	} {
		expect(false, `{ `+forge+`; } > forged.json; verify_shard.py --public-key signing.key.pub forged.json shard_0000 "$STANDBY"`, "changed since it was signed")
		expect(false, `tidemark proof check forged.json --public-key signing.key.pub`, "changed since it was signed")
	}
	signWith := func(edit, bundle string) string {
		return `sed -n '2{` + edit + `;p}' ` + bundle + ` | tr -d '\n' > statement
			signature=$(openssl pkeyutl -sign -inkey signing.key -rawin -in statement | base64 -w0)
			{ head -1 proof.json | sed "s|\"signature\": \"[^\"]*|\"signature\": \"$signature|"; cat statement; printf '\n}\n'; } > forged.json
			verify_shard.py --public-key signing.key.pub forged.json shard_0000 `
	}
	signEdited := func(bundle string) string { return signWith(`s/"number":[0-9]*/"number":1/`, bundle) }
	expect(false, signEdited("proof.json")+`"$STANDBY"`, "has no sync point 1 |does not follow 1")
	write(`SELECT`)
	expect(true, `tidemark proof --key signing.key --out chained.json --point $(sed -n 2p proof.json | grep -o '"number":[0-9]*' | sed -n '1s/.*://p')
		verify_shard.py --public-key signing.key.pub --restored chained.json shard_0000 "$PRIMARY"`, "That is sync point")
	expect(false, signEdited("chained.json")+`--restored "$PRIMARY"`, "does not follow 1")
	for added, undo := range map[string]string{
		`CREATE TABLE shard_0000.planted AS SELECT 1 AS n`: `DROP TABLE shard_0000.planted`,
		`ALTER TABLE shard_0000.empty ADD planted integer`: `ALTER TABLE shard_0000.empty DROP planted`,
	} {
		write(added)
		expect(false, `verify_shard.py --public-key signing.key.pub --restored proof.json shard_0000 "$PRIMARY"`, "DIFFERS (planted|empty)", "NOT sync point")
		write(undo)
	}
	for added, undo := range map[string]string{
		`CREATE UNLOGGED TABLE shard_0000.scratch () INHERITS (shard_0000.parent); INSERT INTO shard_0000.scratch VALUES (4)`: `DROP TABLE shard_0000.scratch`,
		`CREATE TABLE public.more () INHERITS (shard_0000.parent); INSERT INTO public.more VALUES (4)`:                        `DROP TABLE public.more`,
		`INSERT INTO public.abroad VALUES (4)`:                          `DELETE FROM public.abroad WHERE id = 4`,
		`ALTER TABLE shard_0000.grandchild NO INHERIT shard_0000.child`: `ALTER TABLE shard_0000.grandchild INHERIT shard_0000.child`,
	} {
		write(added)
		expect(false, `verify_shard.py --public-key signing.key.pub --restored proof.json shard_0000 "$PRIMARY"`, "DIFFERS .*(scratch|more|abroad|grandchild)", "NOT sync point")
		write(undo)
	}
	write(`ALTER TABLE shard_0000.keyed DROP CONSTRAINT keyed_pkey; INSERT INTO shard_0000.keyed (id) VALUES (2)`)
	expect(false, `verify_shard.py --public-key signing.key.pub --restored proof.json shard_0000 "$PRIMARY"`, "keyed: two rows have one key")
	write(`DELETE FROM shard_0000.keyed WHERE id = 2 AND born = 'new'; ALTER TABLE shard_0000.keyed ADD PRIMARY KEY (id)`)
	// The signer makes the same change in the proof and on the server.
	const swapNames = `ALTER TABLE shard_0000.hiding RENAME f4 TO swap; ALTER TABLE shard_0000.hiding RENAME f8 TO f4; ALTER TABLE shard_0000.hiding RENAME swap TO f8`
	write(swapNames)
	expect(false, signWith(`s/{"id":1,"name":"f4"\([^}]*\)},{"id":2,"name":"f8"/{"id":1,"name":"f8"\1},{"id":2,"name":"f4"/`, "proof.json")+`--restored "$PRIMARY"`,
		"ok .* hiding", "NOT sync point")
	write(swapNames, `ALTER TABLE shard_0000.grandchild NO INHERIT shard_0000.child`)
	expect(false, signWith(`s/,"parents":\["[^"]*","[^"]*"\]//`, "proof.json")+`--restored "$PRIMARY"`, "ok .* grandchild", "NOT sync point")
	write(`ALTER TABLE shard_0000.grandchild INHERIT shard_0000.child`)
	expect(true, `verify_shard.py --public-key signing.key.pub --restored proof.json shard_0000 "$PRIMARY"`, "That is sync point")
	pgtest.Must(t, trial.Exec(t.Context(), east.AdminConninfo, `SET tidemark.internal = on`,
		`INSERT INTO tidemark.restore (point, marker, node, shard, plan, stage) VALUES (1, 'another', 'n0', '', '{}', 'done')`))
	expect(false, `verify_shard.py --public-key signing.key.pub --restored proof.json shard_0000 "`+east.AdminConninfo+`"`, "restored to another sync point")
	pgtest.Must(t, trial.Exec(t.Context(), east.AdminConninfo, `SET tidemark.internal = on`, `DELETE FROM tidemark.restore`))
	write(`ALTER TABLE shard_0000.parent RENAME TO ancestor`, `ALTER TABLE shard_0000.ancestor RENAME id TO n`)
	expect(true, `tidemark proof --key signing.key --out proof.json`, ".")

	write(`DELETE FROM shard_0000.awkward WHERE b`)
	expect(true, `verify_shard.py --public-key signing.key.pub proof.json shard_0000 "$STANDBY"`, "That is sync point")
	expect(false, `verify_shard.py --public-key signing.key.pub --restored proof.json shard_0000 "$PRIMARY"`, "DIFFERS .* awkward", "NOT sync point")

	pgtest.Must(t, trial.Exec(t.Context(), west.AdminConninfo, `SET tidemark.internal = on`, `UPDATE shard_0000.awkward SET n = 1.0 WHERE NOT b`))
	expect(false, `verify_shard.py --public-key signing.key.pub proof.json shard_0000 "$STANDBY"`, "DIFFERS .* awkward")
	expect(false, `tidemark proof --key signing.key`, `shard_0000.awkward`, "cannot prove")
	expect(false, `sed s/awkward/other/ proof.json > forged.json; tidemark proof check forged.json --public-key signing.key.pub`, "changed since it was signed")
}
