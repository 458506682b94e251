package commits

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// source is a place that may have one node's commits. Nothing that it gives is believed before a marker has vouched for it.
type source interface {
	// open gives the node's newest batch at or below a sync point, if the commits lead on from there to that point.
	open(ctx context.Context, at fleet.Marker) (opening, error)
	// read gives the batches above a timestamp, up to the first at or above through, or fewer. next is the first sync point above.
	read(ctx context.Context, above fleet.Timestamp, next uint64, through fleet.Timestamp) (*pages, error)
	close()
}

// opening is a batch from which a node's commits can be read.
type opening struct {
	u    fleet.Timestamp
	link fleet.Digest
	history.Contents
}

// pages are those of a row of batches, oldest first.
type pages struct {
	reach fleet.Timestamp // the last batch
	// next gives io.EOF at the end. A page is good until the next call.
	next  func() (u fleet.Timestamp, page []byte, err error)
	close func()
}

// lack is a source's word that it does not have some commits, and will not get them. Any other error leaves that open.
type lack string

func (l lack) Error() string { return string(l) }

var errNotYet = errors.New("it has not come that far")

// behind says that every source has answered, and that some have not come that far.
type behind string

func (b behind) Error() string { return string(b) }
func (behind) Unwrap() error   { return errNotYet }

func isLack(err error) bool {
	_, is := err.(lack)
	return is
}

// isFinal reports whether waiting would not help, although the commits may exist.
func isFinal(err error) bool {
	known := problem.From(err)
	return known != nil && slices.Contains([]problem.Code{
		archive.Damaged, problem.Corrupt, problem.WrongFormat, problem.BadConfig, problem.Forbidden, sealing.KeyMissing, NoScratch}, known.Code)
}

// batch is what both kinds of source know of one.
type batch struct {
	u    fleet.Timestamp
	link fleet.Digest
	// whole says that its commits are kept, and are all that leads to it from the batch before.
	whole bool
}

// stretch finds the newest batch at or below a timestamp, and the last to which commits lead from there, up to the first at or above through.
// That one is above the timestamp, unless both are exactly at it and through is too.
func stretch(batches []batch, above, through fleet.Timestamp) (first, last int, err error) {
	for first = -1; first+1 < len(batches) && batches[first+1].u <= above; {
		first++
	}
	if first < 0 && len(batches) > 0 {
		return 0, 0, lack("its history starts later")
	} else if first < 0 {
		return 0, 0, errNotYet
	}
	for last = first; batches[last].u < through && last+1 < len(batches) && batches[last+1].whole; {
		last++
	}
	switch {
	case last > first || batches[last].u == through:
		return first, last, nil
	case last+1 < len(batches):
		return 0, 0, lack("it was copied again or repaired then, or did not keep its commits")
	}
	return 0, 0, errNotYet
}

// place is a source with a name for people.
type place struct {
	name string
	source
}

// ask gives the answer of the first place that has one. The error is a lack only if all have said so.
func ask[Answer any](places []place, question func(source) (Answer, error)) (answer Answer, _ error) {
	var final error
	said, lacking, answered := "", true, true
	for _, p := range places {
		answer, err := question(p.source)
		if err == nil {
			return answer, nil
		} else if isFinal(err) {
			final = err
		}
		said += fmt.Sprintf(" In %s: %v.", p.name, err)
		lacking, answered = lacking && isLack(err), answered && (isLack(err) || err == errNotYet)
	}
	switch {
	case final != nil:
		return answer, final
	case lacking:
		return answer, lack(said)
	case answered:
		return answer, behind(said)
	}
	return answer, errors.New(said)
}
