package wire

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// ToStatus lets a problem.Error cross a gRPC call with its code, detail and hint.
func ToStatus(err error) error {
	p := problem.From(err)
	if p == nil {
		return err
	}
	s, detailErr := status.New(codes.FailedPrecondition, err.Error()).
		WithDetails(&Problem{Code: string(p.Code), Detail: p.Detail, Hint: p.Hint})
	if detailErr != nil {
		return err
	}
	return s.Err()
}

// FromStatus is the inverse of ToStatus.
func FromStatus(err error) error {
	s, ok := status.FromError(err)
	if !ok || err == nil {
		return err
	}
	for _, detail := range s.Details() {
		if p, ok := detail.(*Problem); ok {
			return problem.New(problem.Code(p.Code), "%s", s.Message()).WithDetail("%s", p.Detail).WithHint("%s", p.Hint)
		}
	}
	return err
}

// Unanswered reports whether a call failed because the other end could not be reached in time.
func Unanswered(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || errors.Is(err, context.DeadlineExceeded)
}
