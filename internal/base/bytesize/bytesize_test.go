package bytesize_test

import (
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bytesize"
)

func TestCapacitiesAreReadRightOrRefused(t *testing.T) {
	for text, want := range map[string]int64{
		"1.5GiB": 3 << 29, "800 GiB": 800 << 30, "25MB": 25e6, "256mib": 256 << 20, "800B": 800, "1048576": 1 << 20,
	} {
		if got, err := bytesize.ParseCapacity(text); got != want || err != nil {
			t.Errorf("%q is read as %d, %v", text, got, err)
		}
	}
	for text, cause := range map[string]string{
		"1,5GiB": "comma", "1,024MiB": "comma", "800": "800GiB", "800 ": "800GiB", "1.5": "no unit", "1048575": "no unit",
		"0": "above zero", "0GiB": "above zero", "": "such as", "-1GiB": "such as", "1 024MiB": "such as", "1.0.0GiB": "such as", "9EiB": "such as",
	} {
		if got, err := bytesize.ParseCapacity(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is read as %d, %v", text, got, err)
		}
	}
}
