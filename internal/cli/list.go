package cli

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readList returns the paths in a file. An empty name is no file.
func readList(cmd *cobra.Command, name string) (_ []string, err error) {
	var raw []byte
	if name == "-" {
		raw, err = io.ReadAll(cmd.InOrStdin())
	} else if name != "" {
		raw, err = os.ReadFile(name)
	}
	if err != nil {
		return nil, err
	}
	return parseList(raw)
}

// parseList returns the lines that are not blank. If there is a NUL, that ends each. Bytes stay as they are unless a byte order
// mark says that they are UTF-16.
func parseList(raw []byte) ([]string, error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(raw))
	end := '\x00'
	if !strings.ContainsRune(text, end) {
		if end = '\n'; !strings.ContainsRune(text, end) {
			end = '\r'
		}
	}
	lines := strings.FieldsFunc(text, func(r rune) bool { return r == end })
	for i, line := range lines {
		if end == '\n' {
			lines[i] = strings.TrimRight(line, "\r")
		} else if end == 0 && i > 0 && i < len(lines)-1 && len(line) == 1 && len(lines[i+1]) == 1 && strings.ContainsAny(line+lines[i+1], "./\n") {
			return nil, errors.New("the list falls apart into letters, as UTF-32 does, and UTF-16 without a byte order mark: save it as UTF-8")
		}
	}
	return slices.DeleteFunc(lines, func(line string) bool { return end != 0 && strings.TrimSpace(line) == "" }), err
}
