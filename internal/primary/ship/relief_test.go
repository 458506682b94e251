package ship

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// attendingTwin shows a number of times that it is alive.
type attendingTwin struct {
	wire.Relief_AttendServer
	times int
}

func (a *attendingTwin) Recv() (*wire.Deputies, error) {
	time.Sleep(AttendEvery)
	if a.times--; a.times < 0 {
		return nil, io.EOF
	}
	return &wire.Deputies{Partners: []string{"partner"}}, nil
}

func TestAPartnerGetsTheStreamOnlyFromASilentTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRelief(&Service{config: &config.Config{}, duty: t.Context()})
		ctx, dismiss := context.WithCancelCause(t.Context())
		defer dismiss(nil)
		go r.Attend(&attendingTwin{times: 10})
		time.Sleep(2 * AttendEvery)
		if r.awaitAbsence(ctx, dismiss) == nil {
			t.Error("it took the stream from a twin that is alive")
		}
		time.Sleep(10 * AttendEvery)
		pgtest.Must(t, r.awaitAbsence(ctx, dismiss))

		pgtest.Must(t, r.AdmitCopy(&wire.Twin{}))
		if ctx.Err() == nil || r.awaitAbsence(t.Context(), dismiss) == nil {
			t.Error("it has the stream of a twin that is being copied")
		}
	})
}

type partnersCall struct {
	wire.Feed_ShipServer
	confirmed bool
	got       *wire.Frame
}

func (c *partnersCall) Recv() (*wire.ShipRequest, error) {
	if c.confirmed {
		return nil, io.EOF
	}
	c.confirmed = true
	return &wire.ShipRequest{Request: &wire.ShipRequest_Confirm{Confirm: 99}}, nil
}

func (c *partnersCall) Send(frame *wire.Frame) error {
	c.got = frame
	return nil
}

func TestAPartnersStreamIsSealedAndMovesNoSlot(t *testing.T) {
	call := &partnersCall{}
	stream := &sealedStream{Feed_ShipServer: call, relief: NewRelief(nil), sealer: word.NewSealer(sealing.Ring{sealing.NewMaster()})}
	var slot release
	if err := hearTwin(stream, &slot, nil); err != io.EOF || slot.confirmed != 0 {
		t.Errorf("the partner has confirmed %v (%v)", slot.confirmed, err)
	}
	pgtest.Must(t, stream.Send(&wire.Frame{Records: []byte("a payment")}))
	if bytes.Contains(call.got.Records, []byte("a payment")) || call.got.Checksum != call.got.Sum() {
		t.Errorf("the partner got %v", call.got)
	}
}
