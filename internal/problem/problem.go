// Package problem gives errors three parts: the fact, the evidence, and what to do next.
//
// A fact that starts with "could not" may pass on a retry. One that starts with "cannot" will not.
package problem

import (
	"errors"
	"fmt"
	"strings"
)

// Code names a kind of failure. Codes are stable: scripts and alerts may depend on them.
type Code string

// Error is a failure that an operator can act on.
type Error struct {
	Code   Code
	Detail string
	Hint   string
	fact   error
}

// New states a fact. The format may wrap a cause with %w.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, fact: fmt.Errorf(format, args...)}
}

// WithDetail adds the evidence.
func (e *Error) WithDetail(format string, args ...any) *Error {
	e.Detail = fmt.Sprintf(format, args...)
	return e
}

// WithHint adds the next step.
func (e *Error) WithHint(format string, args ...any) *Error {
	e.Hint = fmt.Sprintf(format, args...)
	return e
}

func (e *Error) Error() string { return e.fact.Error() }
func (e *Error) Unwrap() error { return e.fact }

// From finds the outermost Error in err's chain, or nil.
func From(err error) *Error {
	e, _ := errors.AsType[*Error](err)
	return e
}

// Has reports whether the outermost Error in err's chain has this code.
func Has(err error, code Code) bool {
	e := From(err)
	return e != nil && e.Code == code
}

// Render lays an error out for a terminal, one part a line.
func Render(err error) string {
	e := From(err)
	if e == nil {
		return fmt.Sprintf("error:  %v\n", err)
	}
	var b strings.Builder
	fmt.Fprintf(&b, "error:  %v (%s)\n", err, e.Code)
	if e.Detail != "" {
		fmt.Fprintf(&b, "detail: %s\n", e.Detail)
	}
	if e.Hint != "" {
		fmt.Fprintf(&b, "hint:   %s\n", e.Hint)
	}
	return b.String()
}
