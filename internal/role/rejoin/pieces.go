package rejoin

import (
	"bytes"
	"encoding/json"
	"slices"
	"unicode/utf8"
)

// PostgreSQL stores no value above 1 GB. The JSON of a change has both images of a row, and up to six bytes for each of theirs, so it can
// be far longer. A long change is therefore stored as several rows of tidemark.lost_writes in a row, which the report joins again.

// pieceBytes is how much of a change's JSON goes into one of those rows.
const pieceBytes = 1 << 20

// piece is what such a row has in place of a Change.
type piece struct {
	Text string `json:"piece"` // it must stay the first field: see readPiece
	More bool   `json:"more,omitempty"`
}

// pieceWriter cuts one change's JSON into pieces, between characters. Close gives the last.
type pieceWriter struct {
	add     func(row []byte) error
	pending []byte
}

func (w *pieceWriter) Write(b []byte) (int, error) {
	for part := range slices.Chunk(b, pieceBytes) {
		if w.pending = append(w.pending, part...); len(w.pending) <= pieceBytes {
			continue
		}
		end := len(w.pending) - 1
		for end > len(w.pending)-utf8.UTFMax && !utf8.RuneStart(w.pending[end]) {
			end--
		}
		if err := w.cut(end, true); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (w *pieceWriter) Close() error { return w.cut(len(w.pending), false) }

func (w *pieceWriter) cut(end int, more bool) error {
	row, _ := json.Marshal(piece{string(w.pending[:end]), more}) // a string always encodes
	w.pending = append(w.pending[:0], w.pending[end:]...)
	return w.add(row)
}

// readPiece gives the JSON that a row adds to the report, and whether the next row goes on with the same change.
func readPiece(row []byte) (text []byte, more bool, err error) {
	if !bytes.HasPrefix(row, []byte(`{"piece":`)) {
		return row, false, nil
	}
	var p piece
	err = json.Unmarshal(row, &p)
	return []byte(p.Text), p.More, err
}
