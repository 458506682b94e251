package bucket_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAFolderAndAStoreBehaveAlike(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "someone")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "something")
	for name, url := range map[string]string{"folder": "file://" + t.TempDir(), "s3": objectstore.Start(t).URL} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			b, err := bucket.Open(url)
			pgtest.Must(t, err)
			put := func(key string, content []byte) {
				pgtest.Must(t, b.Put(ctx, key, bytes.NewReader(content), int64(len(content))))
			}
			expect := func(key string, want []byte) {
				t.Helper()
				r, err := b.Get(ctx, key)
				pgtest.Must(t, err)
				defer r.Close()
				if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, want) {
					t.Errorf("%s has %d bytes and not the %d that were put first, with error %v", key, len(got), len(want), err)
				}
			}
			large := bytes.Repeat([]byte("more than one part"), 1<<20)
			put("d/large", large)
			put("d/large", bytes.ToUpper(large))
			put("d/empty", nil)
			put("d/once", []byte("first"))
			put("d/once", []byte("second"))
			put("d/sub/deep/x", []byte("x"))
			put("dd/other", []byte("x"))
			expect("d/large", large)
			pgtest.Must(t, b.Put(ctx, "e/streamed", io.MultiReader(bytes.NewReader(large)), bucket.UnknownSize))
			expect("e/streamed", large)
			if b.Put(ctx, "e/cut", io.MultiReader(strings.NewReader("x"), iotest.ErrReader(errors.New("given up"))), bucket.UnknownSize) == nil {
				t.Error("a stream that failed was stored")
			}
			expect("d/empty", nil)
			expect("d/once", []byte("first"))

			entries, err := b.List(ctx, "d")
			if want := []bucket.Entry{{Name: "empty"}, {Name: "large", Size: int64(len(large))}, {Name: "once", Size: 5}, {Name: "sub"}}; err != nil || !slices.Equal(entries, want) {
				t.Errorf("it lists %v, with error %v", entries, err)
			}
			if entries, err := b.List(ctx, "nowhere"); err != nil || len(entries) > 0 {
				t.Errorf("an empty folder lists %v, with error %v", entries, err)
			}
			pgtest.Must(t, errors.Join(b.Delete(ctx, "d/once"), b.Delete(ctx, "d/once")))
			if _, err := b.Get(ctx, "d/once"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a deleted object gives %v", err)
			}
		})
	}
}

func TestAFolderAndAStoreGiveTheSameParts(t *testing.T) {
	t.Parallel()
	for name, url := range map[string]string{"folder": "file://" + t.TempDir(), "s3": objectstore.Start(t).URL} {
		b, err := bucket.Open(url)
		pgtest.Must(t, err)
		for _, key := range []string{"d/1-a", "d/2-a", "d/2-b", "d/3-a"} {
			pgtest.Must(t, b.Put(t.Context(), key, iotest.OneByteReader(strings.NewReader("abcdef")), 6))
		}
		entries, err := b.ListBetween(t.Context(), "d", "2", "2.")
		if want := []bucket.Entry{{Name: "2-a", Size: 6}, {Name: "2-b", Size: 6}}; err != nil || !slices.Equal(entries, want) {
			t.Errorf("%s lists %v, with error %v", name, entries, err)
		}
		for offset, want := range map[int64]string{0: "abc", 2: "cde", 4: "ef", 9: ""} {
			r, err := b.GetRange(t.Context(), "d/1-a", offset, 3)
			pgtest.Must(t, err)
			if got, err := io.ReadAll(r); err != nil || string(got) != want {
				t.Errorf("%s gives %q from byte %d, with error %v", name, got, offset, err)
			}
			r.Close()
		}
		if _, err := b.GetRange(t.Context(), "d/none", 1, 1); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s gives %v for a missing object", name, err)
		}
		for _, size := range []int64{10, 17 << 20} {
			failing := io.MultiReader(bytes.NewReader(make([]byte, size-1)), iotest.ErrReader(errors.New("broken")))
			putErr := b.Put(t.Context(), "d/cut", failing, size)
			if _, err := b.Get(t.Context(), "d/cut"); putErr == nil || !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("%s has stored %d bytes whose last failed: %v", name, size, putErr)
			}
		}
	}
}

func TestAListingHasEveryPage(t *testing.T) {
	t.Parallel()
	b, err := bucket.Open(objectstore.Start(t).URL)
	pgtest.Must(t, err)
	for i := range 1100 {
		pgtest.Must(t, b.Put(t.Context(), fmt.Sprintf("d/%04d", i), strings.NewReader("x"), 1))
	}
	if entries, err := b.List(t.Context(), "d"); err != nil || len(entries) != 1100 {
		t.Errorf("it lists %d, with error %v", len(entries), err)
	}
}

func TestAMissingMountIsAnErrorAndNotAnEmptyArchive(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "mount")
	b, err := bucket.Open("file://" + root)
	pgtest.Must(t, err)
	_, listErr := b.List(t.Context(), "d")
	putErr := b.Put(t.Context(), "d/x", strings.NewReader("x"), 1)
	if _, statErr := os.Stat(root); listErr == nil || putErr == nil || statErr == nil {
		t.Errorf("listing gave %v, writing %v, and looking for the folder %v", listErr, putErr, statErr)
	}
}

func TestBadURLsAreRefusedAndNotRepeated(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"/no/scheme", "file://host/path", "gs://b", "s3://", "s3://key:secret@b", "s3://b?endpoint=host", "s3://b?password=secret"} {
		if _, err := bucket.Open(url); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gave %v", url, err)
		}
	}
}
