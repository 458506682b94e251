// Package demo tells Tidemark's story on one machine, with real processes and the real commands.
//
// The story is a list of acts. Each checks what it shows, so the demo fails if what it says is not so.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Options say where and how to play.
type Options struct {
	Dir    string // for the lab; the caller removes it
	BinDir string
	Seed   uint64
	Out    io.Writer
	// Beat is the time between lines that show the load.
	Beat time.Duration
}

// act is one part of the story. It starts from a healthy lab, and leaves one.
type act struct {
	title string
	play  func(*stage, context.Context) error
}

func story() []act {
	return []act{
		{"Two clusters, 80 ms apart", (*stage).start},
		{"Ordinary tools write to the primary", (*stage).stockTools},
		{"Sync points advance under load", (*stage).load},
		{"One sync point, read and proved", (*stage).prove},
		{"Crashes and a cut link cost time, and nothing else", (*stage).breakThings},
		{"A planned switchover", (*stage).switchover},
		{"A region is lost, and comes back", (*stage).failover},
		{"An independent judge", (*stage).judge},
	}
}

// stage is what the acts share.
type stage struct {
	Options
	*trial.Trial
	transfers    *trial.Load
	closeConsole func()
}

// Play runs the whole story, and stops all that it started.
func Play(ctx context.Context, options Options) (err error) {
	s := &stage{Options: options, closeConsole: func() {}}
	defer func() {
		if s.closeConsole(); s.Trial != nil {
			err = errors.Join(err, s.Close())
		}
	}()
	for i, act := range story() {
		heading := fmt.Sprintf("%d. %s", i+1, act.title)
		fmt.Fprintf(s.Out, "\n%s\n%s\n", heading, strings.Repeat("-", len(heading)))
		if err := act.play(s, ctx); err != nil {
			return fmt.Errorf("the act %q failed: %w", act.title, err)
		}
	}
	return nil
}

func (s *stage) say(format string, args ...any) { fmt.Fprintf(s.Out, format+"\n", args...) }

// show prints a command as a person would type it, runs it, and prints and returns its output.
func (s *stage) show(typed string, cmd *exec.Cmd) (string, error) {
	s.say("\n  $ %s", typed)
	out, err := cmd.CombinedOutput()
	for line := range strings.Lines(strings.TrimRight(string(out), "\n")) {
		s.say("  %s", strings.TrimRight(line, "\n "))
	}
	s.say("")
	return string(out), err
}

// tidemark shows one of the product's commands.
func (s *stage) tidemark(ctx context.Context, args ...string) error {
	cmd := s.Lab.Tidemark(ctx, args...)
	cmd.Dir = s.Lab.Dir
	_, err := s.show("tidemark "+strings.Join(args, " "), cmd)
	return err
}

// psql shows a statement that the application's role sends to a server.
func (s *stage) psql(ctx context.Context, server rig.Server, sql string) (string, error) {
	return s.show(fmt.Sprintf("psql %s -c %q", server.Name, sql), s.Lab.PostgresTool(ctx, "psql", "-X", "-c", sql, server.Conninfo))
}

// refused shows a write that the fence must stop.
func (s *stage) refused(ctx context.Context, server rig.Server, sql string) error {
	if _, err := s.psql(ctx, server, sql); err == nil {
		return fmt.Errorf("%s took the write %q", server.Name, sql)
	}
	// psql does not print the code, and any other error would prove nothing.
	err := trial.Exec(ctx, server.Conninfo, sql)
	if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != "25006" {
		return fmt.Errorf("%s did not refuse the write as fenced: %v", server.Name, err)
	}
	return nil
}

// fault shows a fault as the lab's command would give it.
func (s *stage) fault(typed string, err error) error {
	s.say("\n  $ tidemark-lab fault %s", typed)
	return err
}

// watch prints a line for each beat: the newest sync point, how far behind the clock it is, and the load.
func (s *stage) watch(ctx context.Context, beats int) error {
	for range beats {
		before, began := s.transfers.Counts(), time.Now()
		if err := trial.Sleep(ctx, s.Beat); err != nil {
			return err
		}
		point := s.Points.Newest()
		s.say("  sync point %5d   epoch %d   %5d ms behind   checksum %.12s   %5.0f commits/s", point.Number, point.Epoch,
			(trial.Now()-point.U)/1000, point.Checksum, float64(s.transfers.Counts().Acknowledged-before.Acknowledged)/time.Since(began).Seconds())
	}
	return nil
}

// recover waits until the primary takes writes and the standby has caught up, and keeps that sync point for the judge.
func (s *stage) recover(ctx context.Context) error {
	point, err := s.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error { return s.Capture(ctx, point) }); err != nil {
		return err
	}
	return s.watch(ctx, 2)
}

func layout(seed uint64) payments.Layout {
	return payments.Layout{Nodes: 2, Shards: 80, Accounts: 2000, Seed: seed}
}
