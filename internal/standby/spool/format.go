package spool

import (
	"math"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// readHeader gives nil for a header that is torn or damaged. One that passes its CRC is as it was written, so if it cannot be
// understood, that is no damage.
func (s *segment) readHeader() (*wire.SegmentHeader, error) {
	record := nextRecord(s.readFrom(0, math.MaxInt64))
	if record == nil {
		return nil, nil
	}
	header := &wire.SegmentHeader{}
	if proto.Unmarshal(record[recordPrefix:], header) != nil || header.Format > release.FileFormat || len(header.ProtoReflect().GetUnknown()) > 0 {
		return nil, problem.Newer(s.file.Name())
	}
	s.end = int64(len(record))
	return header, nil
}

// barrierName is that of a folder among the files. An agent of format 1 takes it for the first file, cannot open it, and exits.
const barrierName = "0"

// BarFormerAgents keeps an agent of format 1 from this spool, even if it has an old copy of the configuration.
func (s *Spool) BarFormerAgents() {
	_ = os.MkdirAll(filepath.Join(s.dir, barrierName), 0o700) // a full disk must not keep this agent from starting
}
