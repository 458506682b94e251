package config

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestANameThatMissesItsSchemaIsFound(t *testing.T) {
	vault, bare := []string{"public", "shard_1", "card_vault"}, []string{"public"}
	for _, c := range []struct {
		shards, excluded string
		servers          [][]string
		added            bool
		want             string
	}{
		{"shard_*", "card_vault", [][]string{vault, bare}, false, ""},
		{"shard_*", "Card_Vault", [][]string{vault, bare}, false, `is called "card_vault"`},
		{"shard_*", "“card_vault”", [][]string{vault}, false, `is called "card_vault"`},
		{"shard_*", "card_vault\u00a0", [][]string{vault}, false, `is called "card_vault"`},
		{"shard_*", "card_valut", [][]string{vault}, false, "would be replicated: card_vault"},
		{"shard_*", "Card_Vault", [][]string{{"Card_Vault"}, vault}, false, `is called "card_vault"`},
		{"shard_*", "Card_Vault", [][]string{{"Card_Vault", "card_vault"}}, false, ""},
		{"shard_*", "later", [][]string{{"public", "shard_1"}}, false, "Create that schema first"},
		{"shard_*", "Later", [][]string{bare}, false, "Write later."},
		{"shard_*", "scratch", [][]string{vault}, true, ""},
		{"tenant_*", "Card_Vault", [][]string{vault}, true, `is called "card_vault"`},
		{"“shard_*”", "card_vault", [][]string{vault}, false, `the case that "shard_1" has`},
		{"shard_*", "x", [][]string{{"x", "Shard_1"}}, false, `the case that "Shard_1" has`},
		{"shrad_*", "card_vault", [][]string{vault}, false, "The schemas are: public, shard_1."},
		{"s[a]?d.*", "x", [][]string{{"x", "s[a]rd.1"}}, false, ""},
		{"public", "card_vault", [][]string{vault}, false, ""},
	} {
		found := (&Config{Shards: c.shards, ExcludeSchemas: []string{c.excluded}}).CheckSchemas(c.servers, !c.added)
		if (len(found) == 0) != (c.want == "") || len(found) > 1 || !strings.Contains(fmt.Sprint(found), c.want) {
			t.Errorf("%+v gives %v", c, found)
		}
	}
}

func TestTwoSpellingsOfOneSiteAreRefused(t *testing.T) {
	example, err := os.ReadFile("../../tidemark.example.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, site := range []string{"East", "“west”", `"east "`} {
		if _, err := Parse([]byte(strings.Replace(string(example), "site: north", "site: "+site, 1))); err == nil || !strings.Contains(err.Error(), "only by case or quotes") {
			t.Errorf("the site %s gives: %v", site, err)
		}
	}
}
