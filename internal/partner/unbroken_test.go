package partner

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// cutAfter relays one connection to a server, and passes on nothing after the first message that has the text.
func cutAfter(t *testing.T, text string, serverPort int) (port int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	pgtest.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		listener.Close()
		defer client.Close()
		server, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", serverPort))
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(server, client) }()
		for message := new(bytes.Buffer); !bytes.Contains(message.Bytes(), []byte(text)); {
			message.Reset()
			from := io.TeeReader(io.TeeReader(server, message), client)
			var header [5]byte
			if _, err := io.ReadFull(from, header[:]); err != nil {
				return
			}
			if _, err := io.CopyN(io.Discard, from, int64(binary.BigEndian.Uint32(header[1:]))-4); err != nil {
				return
			}
		}
		<-t.Context().Done()
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

// The replica's last stretch of log has a short record, and then only the start of a long one.
func TestAStreamThatEndsWithinARecordHidesNoDamageBeforeIt(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged=", damaged), func(t *testing.T) {
			t.Parallel()
			const short = "the short record"
			leader := pgtest.Start(t, "wal_sender_timeout = 0", "autovacuum = off")
			replica := pgtest.New(t)
			pgtest.Must(t, replica.Install.MakeDir(replica.Dir))
			pgtest.Must(t, replica.Install.Run("pg_basebackup", "-D", replica.Dir, "-d", leader.Conninfo("postgres"), "--checkpoint=fast", "--no-sync"))
			pgtest.Must(t, replica.Install.WriteFile(filepath.Join(replica.Dir, "standby.signal"), nil))
			pgtest.Must(t, replica.Configure(neverReverted, "recovery_prefetch = off",
				fmt.Sprintf("primary_conninfo = 'host=127.0.0.1 port=%d user=postgres sslmode=disable gssencmode=disable'", cutAfter(t, short, leader.Port))))
			replica.Boot()
			onLeader, onReplica := leader.Connect("postgres"), replica.Connect("postgres")
			holds := func(sql string, args ...any) (does bool) {
				pgtest.Must(t, onReplica.QueryRow(t.Context(), sql, args...).Scan(&does))
				return does
			}

			var sender int
			pgtest.Eventually(t, "the replica has all of the log", func() bool {
				return onLeader.QueryRow(t.Context(), `SELECT pid FROM pg_stat_replication WHERE flush_lsn = pg_current_wal_flush_lsn()`).Scan(&sender) == nil
			})
			replica.Exec(`SELECT pg_wal_replay_pause()`)
			pgtest.Eventually(t, "replay rests", func() bool { return holds(`SELECT pg_get_wal_replay_pause_state() = 'paused'`) })
			pgtest.Must(t, syscall.Kill(sender, syscall.SIGSTOP))
			var file, shortEnd string
			var offset int64
			err := onLeader.QueryRow(t.Context(), `WITH logged AS MATERIALIZED (
					SELECT pg_logical_emit_message(false, 'test', repeat('-', 16000 - ((pg_current_wal_insert_lsn() - '0/0') % 8192)::int + 4000)),
						pg_logical_emit_message(false, 'test', $1::text) AS short_end, pg_logical_emit_message(true, 'test', repeat('-', 300000)))
				SELECT short_end::text, file_name, file_offset FROM logged, pg_walfile_name_offset(short_end)`, short).Scan(&shortEnd, &file, &offset)
			pgtest.Must(t, syscall.Kill(sender, syscall.SIGCONT))
			pgtest.Must(t, err)
			pgtest.Eventually(t, "the replica has confirmed up to the end of a page", func() bool {
				return holds(`SELECT at > $1::text::pg_lsn AND (at - '0/0') % 8192 = 0 FROM pg_last_wal_receive_lsn() at`, shortEnd)
			})
			if damaged {
				segment, err := os.OpenFile(filepath.Join(replica.Dir, "pg_wal", file), os.O_WRONLY, 0)
				pgtest.Must(t, err)
				_, err = segment.WriteAt([]byte(strings.ToUpper(short)), offset-int64(len(short)))
				pgtest.Must(t, err)
				pgtest.Must(t, segment.Close())
			}

			replica.Exec(`SELECT pg_promote()`)
			if whole := holds(`SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn`, shortEnd); whole == damaged {
				t.Fatalf("the short record was replayed: %v", whole)
			}
			if sound := holds(`SELECT tidemark.promoted_life(tidemark.log_end_at_start()) IS NOT NULL`); sound == damaged {
				t.Errorf("the replica is taken for sound: %v", sound)
			}
		})
	}
}
