package bucket

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// mustFail runs a call that can end only by giving up.
func mustFail(t *testing.T, what string, call func() error) {
	t.Helper()
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		if err == nil {
			t.Errorf("%s succeeded", what)
		}
	case <-time.After(pgtest.Patience):
		t.Fatalf("%s still waits", what)
	}
}

func read(ctx context.Context, b Bucket, key string) error {
	content, err := b.Get(ctx, key)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.ReadAll(content)
	return err
}

// Named pipes stand in for a file server that has stopped answering: to open or read one blocks, and no context ends that.
func TestAFolderThatHangsHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for _, name := range []string{"unopened", "unfinished"} {
		pgtest.Must(t, syscall.Mkfifo(filepath.Join(root, name), 0o600))
	}
	writer, err := os.OpenFile(filepath.Join(root, "unfinished"), os.O_RDWR, 0)
	pgtest.Must(t, err)
	defer writer.Close()
	patient, err := open("file://"+root, time.Hour)
	pgtest.Must(t, err)
	impatient, err := open("file://"+root, 50*time.Millisecond)
	pgtest.Must(t, err)
	for _, key := range []string{"unopened", "unfinished"} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		mustFail(t, "a read of "+key+" whose context ends", func() error { return read(ctx, patient, key) })
		cancel()
		mustFail(t, "a read of "+key, func() error { return read(t.Context(), impatient, key) })
	}
}

func TestAnAnswerThatStallsHalfWayIsGivenUp(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "someone")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "something")
	over := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			w.Header().Set("Content-Length", "1000")
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			fmt.Fprint(w, "<ListBucketResult>")
			w.(http.Flusher).Flush()
		}
		<-over
	}))
	defer server.Close()
	defer close(over)
	b, err := open("s3://archive?region=loopback&endpoint="+server.URL, 200*time.Millisecond)
	pgtest.Must(t, err)
	ctx := t.Context()
	mustFail(t, "a read", func() error { return read(ctx, b, "x") })
	mustFail(t, "a listing", func() error {
		_, err := b.List(ctx, "d")
		return err
	})
	mustFail(t, "a write", func() error { return b.Put(ctx, "x", strings.NewReader("x"), 1) })
	mustFail(t, "a removal", func() error { return b.Delete(ctx, "x") })
}

// trickle gives a byte a second.
type trickle struct{}

func (trickle) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	return copy(p, "x"), nil
}

type readyStore struct{}

func (readyStore) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: r}, nil
}

func TestContentThatComesSlowlyIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := minio.NewCore("store.invalid", &minio.Options{Region: "loopback", Transport: readyStore{}})
		pgtest.Must(t, err)
		const size = 600
		pgtest.Must(t, s3{client: *client, name: "archive", timeout: stallTimeout}.Put(t.Context(), "x", io.LimitReader(trickle{}, size), size))
	})
}

// emptyPages is a store that steps over delete markers for ten times as long as it may stall.
type emptyPages struct{ left *int }

func (p emptyPages) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(stallTimeout / 2)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	if trace := httptrace.ContextClientTrace(r.Context()); trace != nil {
		trace.GotFirstResponseByte() // as net/http does
	}
	page := "<Contents><Key>d/x</Key></Contents>"
	if *p.left--; *p.left > 0 {
		page = "<IsTruncated>true</IsTruncated><NextContinuationToken>more</NextContinuationToken>"
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("<ListBucketResult>" + page + "</ListBucketResult>"))}, nil
}

func TestEmptyPagesOfAListingAreNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := minio.NewCore("store.invalid", &minio.Options{Region: "loopback", Transport: emptyPages{new(20)}})
		pgtest.Must(t, err)
		if entries, err := (s3{client: *client, name: "archive", timeout: stallTimeout}).List(t.Context(), "d"); len(entries) != 1 {
			t.Fatalf("the listing gave %v and %v", entries, err)
		}
	})
}
