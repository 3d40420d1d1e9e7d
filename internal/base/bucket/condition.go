package bucket

import (
	"errors"
	"strings"
)

// Condition guards a Put. Only Always lets a Put replace whatever is there. Every bucket refuses the zero Condition and a
// match with an empty ETag, so a condition that a failed read has left empty cannot overwrite anything.
type Condition string

const (
	// Always is for an object whose bytes owe nothing to a read of it.
	Always Condition = "always"
	// IfAbsent holds only if the key does not exist.
	IfAbsent Condition = "if absent"

	matchPrefix = "if it matches "
)

// ErrEmptyCondition means that a Put was not sent, because its caller did not say what it may replace.
var ErrEmptyCondition = errors.New("the write has an empty condition, and was not sent")

// IfMatch returns the condition that the key still has this ETag.
func IfMatch(etag ETag) Condition { return matchPrefix + Condition(etag) }

// Match returns the ETag that was given to IfMatch. It is empty for any other condition.
func (c Condition) Match() ETag {
	if etag, matches := strings.CutPrefix(string(c), matchPrefix); matches {
		return ETag(etag)
	}
	return ""
}

// Validate must pass before a Bucket sends a Put.
func (c Condition) Validate() error {
	if c != Always && c != IfAbsent && c.Match() == "" {
		return ErrEmptyCondition
	}
	return nil
}
