package trial

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
)

// feedLife is how many sync points one run of the command gives. It is then killed and resumed, as a consumer would be.
const feedLife = 400

var notOnRecord = regexp.MustCompile(`from sync point \d+ to (\d+): .*\(not_on_record\)`)

// Feed is a consumer of "tidemark feed --follow". Like a careful one, it keeps only what a sync point has followed.
type Feed struct {
	trial *Trial
	stop  func()

	mu      sync.Mutex
	lines   []oracle.FeedLine
	point   int64
	lastErr error
}

// FollowFeed starts after a sync point. Stop must follow, and adds the feed to the record.
func (t *Trial) FollowFeed(ctx context.Context, after oracle.Point) *Feed {
	f := &Feed{trial: t}
	f.keep(oracle.FeedLine{Type: "resumed", Number: after.Number, U: after.U})
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for Sleep(ctx, 100*time.Millisecond) == nil {
			if err := f.read(ctx); err != nil && ctx.Err() == nil {
				f.mu.Lock()
				f.lastErr = err
				f.mu.Unlock()
			}
		}
	})
	f.stop = func() {
		cancel()
		running.Wait()
	}
	return f
}

// keep takes lines that end with a sync point.
func (f *Feed) keep(lines ...oracle.FeedLine) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lines, f.point = append(f.lines, lines...), lines[len(lines)-1].Number
}

func (f *Feed) read(ctx context.Context) error {
	running, kill := context.WithCancel(ctx)
	defer kill()
	first := f.point // no other goroutine changes it
	cmd := exec.CommandContext(running, f.trial.program, "-c", f.trial.Lab.ConfigPath(), "feed", "--follow", "--after-point", fmt.Sprint(first))
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	var pending []oracle.FeedLine
	for in := bufio.NewReader(out); err == nil && f.point < first+feedLife; {
		var text []byte
		var line oracle.FeedLine
		if text, err = in.ReadBytes('\n'); err == nil {
			line, err = oracle.ParseFeedLine(text)
		}
		if pending = append(pending, line); err == nil && line.Type == "point" {
			f.keep(pending...)
			pending = nil
		}
	}
	kill()
	if ended := cmd.Wait(); err != nil {
		err = fmt.Errorf("%w, %v: %s", err, ended, complaints.Bytes())
	}
	if gap := notOnRecord.FindSubmatch(complaints.Bytes()); gap != nil && err != nil {
		return errors.Join(err, f.skipTo(ctx, string(gap[1])))
	}
	return err
}

// skipTo resumes after the first copy or repair from a sync point on. A disk that was lost takes the sync points before its copy with it.
func (f *Feed) skipTo(ctx context.Context, number string) error {
	out, err := f.trial.Lab.Output(ctx, "points", "--from", number, "--json")
	line := oracle.FeedLine{Type: "resumed"}
	for points := json.NewDecoder(bytes.NewReader(out)); err == nil && !line.Departs && points.More(); {
		err = points.Decode(&line)
	}
	if err == nil && line.Number != 0 {
		f.keep(line)
	}
	return err
}

// Await waits until the feed has given a sync point.
func (f *Feed) Await(ctx context.Context, point int64) error {
	return Until(ctx, Patience, func(context.Context) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.point < point {
			return fmt.Errorf("the feed is at sync point %d, and not %d; it last ended with: %v", f.point, point, f.lastErr)
		}
		return nil
	})
}

// Stop can be called again.
func (f *Feed) Stop() {
	f.stop()
	f.trial.mu.Lock()
	defer f.trial.mu.Unlock()
	f.trial.audit.Feed = f.lines
}
