package headroom

import (
	"regexp"
	"slices"
	"strings"
)

// tokens is some SQL or PL/pgSQL without its spaces and comments.
type tokens []string

var token = regexp.MustCompile(`--.*|/\*(?s:.*?)\*/|\b[Ee]'(?:[^'\\]|''|\\(?s:.))*'|'(?:[^']|'')*'|"(?:[^"]|"")*"|\d+\.\d+|[\pL\w$]+|:[:=]|[<>=!|&~@#?^%+*/-]+|\S`)

func tokenize(text string) tokens {
	return slices.DeleteFunc(token.FindAllString(text, -1), func(t string) bool { return strings.HasPrefix(t, "--") || strings.HasPrefix(t, "/*") })
}

func (t tokens) String() string {
	return strings.NewReplacer("\x00.\x00", ".", "\x00(", "(", "\x00", " ").Replace(strings.Join(t, "\x00"))
}

// is reports whether there is a token at i, and it is one of some words, in any case.
func (t tokens) is(i int, words ...string) bool {
	return i >= 0 && i < len(t) && slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(t[i], word) })
}

// until gives the tokens before the first of some words that stands outside all brackets, or before a bracket that was opened earlier closes.
func (t tokens) until(words ...string) tokens {
	depth := 0
	for i := range t {
		switch {
		case t.is(i, "(", "["):
			depth++
		case depth == 0 && (t.is(i, words...) || t.is(i, ")", "]")):
			return t[:i]
		case t.is(i, ")", "]"):
			depth--
		}
	}
	return t
}

// split cuts at each of some words that stands outside all brackets.
func (t tokens) split(words ...string) (parts []tokens) {
	for len(t) > 0 {
		part := t.until(words...)
		parts, t = append(parts, part), t[min(len(part)+1, len(t)):]
	}
	return parts
}

// bare takes off the brackets that enclose all the rest.
func (t tokens) bare() tokens {
	for t.is(0, "(") && len(t[1:].until()) == len(t)-2 {
		t = t[1 : len(t)-1]
	}
	return t
}

// unquote gives the name that an identifier stands for.
func unquote(identifier string) string {
	if len(identifier) > 1 && identifier[0] == '"' {
		return strings.ReplaceAll(identifier[1:len(identifier)-1], `""`, `"`)
	}
	return strings.ToLower(identifier)
}
