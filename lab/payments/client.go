package payments

import (
	"context"
	"errors"
)

// OpenClient connects to a Tidemark deployment through the client package.
func OpenClient(context.Context, []Server, int) (Fleet, error) {
	return nil, errors.New("cannot load a replicated lab until the client package exists")
}
