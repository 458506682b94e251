// Package objectstore gives a test a server that speaks the S3 protocol on loopback, and that can fail or hang.
package objectstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// Mood is how the server treats requests.
type Mood int32

// The moods.
const (
	Well Mood = iota
	Failing
	Hanging
	ReadOnly
)

// Server has one bucket.
type Server struct {
	// URL is for archive.url.
	URL      string
	mood     atomic.Int32
	policy   atomic.Pointer[Policy]
	requests atomic.Int64
}

// Start runs a server until the test is over.
func Start(t testing.TB) *Server {
	t.Helper()
	backend := s3mem.New()
	if err := backend.CreateBucket("archive"); err != nil {
		t.Fatal(err)
	}
	s, store := &Server{}, gofakes3.New(backend).Server()
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.requests.Add(1)
		for Mood(s.mood.Load()) == Hanging && r.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		switch mood := Mood(s.mood.Load()); {
		case mood == Failing:
			w.WriteHeader(http.StatusServiceUnavailable)
		case mood == ReadOnly && r.Method != http.MethodGet && r.Method != http.MethodHead:
			w.WriteHeader(http.StatusForbidden)
		case !s.permits(r):
			w.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(w, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
		case r.URL.Query().Has("uploadId") && r.Method == http.MethodPost && r.Header.Get("If-None-Match") == "*" && exists(backend, r):
			// S3 refuses to join parts into an object that exists. The library behind this server checks that only for one in a single piece.
			w.WriteHeader(http.StatusPreconditionFailed)
		default:
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() {
		s.Set(Failing)
		listener.Close()
	})
	s.URL = "s3://archive/some/prefix?region=loopback&endpoint=" + listener.URL
	return s
}

func exists(backend gofakes3.Backend, r *http.Request) bool {
	_, err := backend.HeadObject("archive", strings.TrimPrefix(r.URL.Path, "/archive/"))
	return err == nil
}

// Requests counts all that have come so far.
func (s *Server) Requests() int64 { return s.requests.Load() }

// Set holds until it is called again.
func (s *Server) Set(mood Mood) { s.mood.Store(int32(mood)) }

// Policy says whether the holder of an access key may do something. The action is S3's name for it, such as "s3:GetObject". The key is
// the object's, or the prefix of a listing.
type Policy func(accessKey, action, key string) bool

// Enforce has a policy judge every later request that names an access key. Signatures are not checked.
func (s *Server) Enforce(p Policy) { s.policy.Store(&p) }

func (s *Server) permits(r *http.Request) bool {
	_, credential, signed := strings.Cut(r.Header.Get("Authorization"), "Credential=")
	policy := s.policy.Load()
	if policy == nil || !signed {
		return true
	}
	accessKey, _, _ := strings.Cut(credential, "/")
	action, key := "s3:PutObject", strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/archive"), "/")
	switch {
	case r.Method == http.MethodGet && key == "":
		action, key = "s3:ListBucket", r.URL.Query().Get("prefix")
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		action = "s3:GetObject"
	case r.Method == http.MethodDelete && r.URL.Query().Has("uploadId"):
		action = "s3:AbortMultipartUpload"
	case r.Method == http.MethodDelete:
		action = "s3:DeleteObject"
	}
	return (*policy)(accessKey, action, key)
}
