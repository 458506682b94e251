package spool

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestAFileOfALaterReleaseIsLeftAsItIs(t *testing.T) {
	extended := &wire.SegmentHeader{Format: release.FileFormat}
	extended.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	for name, header := range map[string]proto.Message{
		"a higher format":  &wire.SegmentHeader{Format: release.FileFormat + 1},
		"an unknown field": extended,
		"another message":  wrapperspb.String("no lineage"),
	} {
		s := create(t, 1<<20, frame(1, 5, 8, 10))
		later, err := createSegment(s.dir, 100)
		if err == nil {
			_, err = later.write(header, new([]byte))
		}
		if err != nil {
			t.Fatal(err)
		}
		later.file.Close()
		// Open would otherwise remove a torn last file.
		if err := os.WriteFile(filepath.Join(s.dir, segmentName(101)), []byte("torn"), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err = Open(s.dir, 1<<20)
		if left, _ := os.ReadDir(s.dir); !problem.Has(err, problem.WrongFormat) || len(left) != 3 {
			t.Errorf("with %s, Open gave %v and left %v", name, err, left)
		}
	}
}
