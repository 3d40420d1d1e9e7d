package walk

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"mvdan.cc/sh/v3/pattern"
)

// Patterns match names as the shell does.
type Patterns []*regexp.Regexp

// NewPatterns refuses a pattern that may not mean what its writer meant.
func NewPatterns(patterns []string) (all Patterns, _ error) {
	for _, given := range patterns {
		compiled, err := compilePattern(given)
		if err != nil {
			return nil, fmt.Errorf("%q is no pattern of one name: %w", given, err)
		}
		all = append(all, compiled)
	}
	return all, nil
}

// alternatives finds what bash expands, and find and rsync take letter by letter.
var alternatives = regexp.MustCompile(`(^|[^\\])(\{.*(,|\.\.).*\}|[!@+]\(.*\)|\(.*\|.*\))`)

// wideClasses gives the named classes what they have in a UTF-8 locale. Go's have only ASCII.
var wideClasses = strings.NewReplacer(
	"[:upper:]", `\p{Lu}\p{Lt}`, "[:lower:]", `\p{Ll}`, "[:alpha:]", `\pL`, "[:alnum:]", `\pL\p{Nd}`, "[:word:]", `\pL\p{Nd}_`,
	"[:punct:]", `\pP\pS`, "[:graph:]", `\pL\pM\pN\pP\pS`, "[:print:]", `\pL\pM\pN\pP\pS\p{Zs}`,
	"[:space:]", `\s\v\pZ`, "[:blank:]", `\t\p{Zs}`, "[:cntrl:]", `\p{Cc}`)

// brackets finds each bracket expression. Its first group is a named class that lacks the outer brackets.
var brackets = regexp.MustCompile(`(\[:[a-z]+:\])|\[[!^]?\]?(\[:[a-z]+:\]|[^\]])*\]`)

func compilePattern(given string) (*regexp.Regexp, error) {
	expression, err := pattern.Regexp(given, pattern.EntireString)
	switch {
	case err != nil:
		return nil, err
	case given == "":
		return nil, errors.New("it is empty")
	case strings.Contains(given, "/"):
		return nil, errors.New("write it without a slash, as in '*.tmp'")
	case !utf8.ValidString(given):
		return nil, errors.New("write ? for each byte that is not UTF-8")
	case alternatives.MatchString(given):
		return nil, errors.New("repeat the option for each alternative, or put a backslash before the bracket")
	case strings.Count(expression, `\[`) > strings.Count(given, `\[`):
		return nil, errors.New("close its [, or put a backslash before that")
	case slices.ContainsFunc(brackets.FindAllStringSubmatch(given, -1), func(groups []string) bool { return groups[1] != "" }):
		return nil, errors.New("write a class in two pairs of brackets, as in [[:digit:]]")
	}
	return regexp.Compile(wideClasses.Replace(expression))
}

// Match reports whether any of the patterns matches a name.
func (p Patterns) Match(name string) bool {
	return slices.ContainsFunc(p, func(pattern *regexp.Regexp) bool { return pattern.MatchString(name) })
}
