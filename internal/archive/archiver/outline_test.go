package archiver

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAnOutlineOfTheFormerReleaseIsRead(t *testing.T) {
	keys := sealing.Ring{sealing.NewMaster()}
	plain, err := proto.Marshal(&wire.BaseManifest{Batch: &wire.ArchivedBatch{U: 7}})
	pgtest.Must(t, err)
	sealed, err := keys.Seal(plain, []byte("outline"))
	pgtest.Must(t, err)
	if all, err := openOutlines(keys, sealed); err != nil || len(all) != 1 || all[0].Batch.U != 7 {
		t.Errorf("it gives %v, %v", all, err)
	}
	if _, err := openOutlines(sealing.Ring{sealing.NewMaster()}, sealed); err == nil {
		t.Error("without its key it passes for no outline")
	}
}
