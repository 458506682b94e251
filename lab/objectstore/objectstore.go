// Package objectstore gives a test a server that speaks the S3 protocol on loopback, and that can fail or hang.
package objectstore

import (
	"net/http"
	"net/http/httptest"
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
	URL  string
	mood atomic.Int32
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
		for Mood(s.mood.Load()) == Hanging && r.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		switch mood := Mood(s.mood.Load()); {
		case mood == Failing:
			w.WriteHeader(http.StatusServiceUnavailable)
		case mood == ReadOnly && r.Method != http.MethodGet && r.Method != http.MethodHead:
			w.WriteHeader(http.StatusForbidden)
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

// Set holds until it is called again.
func (s *Server) Set(mood Mood) { s.mood.Store(int32(mood)) }
