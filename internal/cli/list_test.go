package cli

import (
	"slices"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

func TestAListIsReadAsItWasSavedOrRefused(t *testing.T) {
	saved := func(as encoding.Encoding) string {
		text, _ := as.NewEncoder().String("edit.xml\r\ntex/peau\u00e9.exr\r\n")
		return text
	}
	both := []string{"edit.xml", "tex/peau\u00e9.exr"}
	for text, want := range map[string][]string{
		saved(unicode.UTF8):    both,
		saved(unicode.UTF8BOM): both,
		saved(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)):    both,
		saved(unicode.UTF16(unicode.BigEndian, unicode.UseBOM)):       both,
		saved(unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)): nil,
		saved(unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)):    nil,
		saved(utf32.UTF32(utf32.LittleEndian, utf32.UseBOM)):          nil,
		"a\r \rb\r":          {"a", "b"},
		"a\r.\n\ncaf\xe9":    {"a\r.", "caf\xe9"},
		"Icon\r\x00a\nb\x00": {"Icon\r", "a\nb"},
	} {
		if got, err := parseList([]byte(text)); !slices.Equal(got, want) || (err == nil) != (want != nil) {
			t.Errorf("%q reads as %q, %v", text, got, err)
		}
	}
}
