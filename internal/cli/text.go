package cli

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// asText escapes whatever a terminal would act on. Any user can put that in a file's name.
func asText(text string) string {
	var out strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if char := text[:size]; strconv.IsGraphic(r) && (r != utf8.RuneError || size > 1) {
			out.WriteString(char)
		} else {
			out.WriteString(strings.Trim(strconv.Quote(char), `"`))
		}
		text = text[size:]
	}
	return out.String()
}

// asLines is asText for a message of several lines. A name in it should have been quoted.
func asLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = asText(line)
	}
	return strings.Join(lines, "\n")
}

// jsonAsText escapes what the encoder leaves in a string though a terminal may act on it, such as U+009B. The value stays the same.
func jsonAsText(encoded string) string {
	if !strings.ContainsFunc(encoded, func(r rune) bool { return r > '~' }) {
		return encoded
	}
	var out strings.Builder
	for _, r := range encoded {
		if r == '\n' || strconv.IsGraphic(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}
