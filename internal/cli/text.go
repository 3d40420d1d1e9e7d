package cli

import (
	"strconv"
	"strings"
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
