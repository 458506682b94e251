package transport

import (
	"context"
	"fmt"

	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/problem"
)

const versionHeader = "tidemark-protocol"

// versions is the range of protocol versions that a release speaks.
//
// A new field in a message needs no new version. A change that an older peer would misread raises newest, and oldest
// follows only in a later release, so processes can be upgraded one at a time.
type versions struct{ oldest, newest int }

var spoken = versions{oldest: 2, newest: 2}

// GetRequestMetadata sends the range with every call. It implements credentials.PerRPCCredentials.
func (v versions) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{versionHeader: fmt.Sprintf("%d-%d", v.oldest, v.newest)}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (versions) RequireTransportSecurity() bool { return false }

// accept fails unless the caller shares a version with us.
func (v versions) accept(ctx context.Context) error {
	var theirs versions
	for _, header := range metadata.ValueFromIncomingContext(ctx, versionHeader) {
		if _, err := fmt.Sscanf(header, "%d-%d", &theirs.oldest, &theirs.newest); err != nil {
			theirs = versions{}
		}
	}
	if max(v.oldest, theirs.oldest) <= min(v.newest, theirs.newest) {
		return nil
	}
	return problem.New(problem.Incompatible, "cannot talk to a caller of another release").
		WithDetail("It speaks versions %d to %d of the protocol, and this process %d to %d.", theirs.oldest, theirs.newest, v.oldest, v.newest).
		WithHint(`Upgrade the older of the two, without skipping a release.`)
}
