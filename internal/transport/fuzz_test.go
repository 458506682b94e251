package transport

import (
	"crypto/x509"
	"net/url"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// What a caller says of itself: the versions that it speaks, and the name in its certificate.
func FuzzCaller(f *testing.F) {
	f.Add("1-1", "tidemark://d/agent/east-n0-a/n0")
	f.Add("-", "tidemark://d/operator/")
	f.Fuzz(func(t *testing.T, versions, name string) {
		if spoken.accept(metadata.NewIncomingContext(t.Context(), metadata.Pairs(versionHeader, versions))) == nil && !strings.Contains(versions, "-") {
			t.Errorf("%q was taken for a range", versions)
		}
		if uri, err := url.Parse(name); err == nil {
			if who, err := identity.Of(&x509.Certificate{URIs: []*url.URL{uri}}); err == nil && !strings.Contains(uri.Path, string(who.Role)+"/"+who.Name) {
				t.Errorf("%q was taken for %v", name, who)
			}
		}
	})
}

func FuzzSwelling(f *testing.F) {
	f.Add([]byte{0x0a, 0x02, 0x0a, 0x00})
	f.Fuzz(func(t *testing.T, message []byte) {
		swelling(message, (&wire.ShipRequest{}).ProtoReflect().Descriptor(), 0)
	})
}
