// Package bytesize reads sizes as people write them.
package bytesize

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// leastBare is the smallest capacity that needs no unit. Nobody means so many MiB or GiB.
const leastBare = 1 << 20

// Parse reads a size such as 4096, 25MB or 1.5GiB.
func Parse(text string) (int64, error) {
	if strings.Contains(text, ",") {
		return 0, errors.New("a comma may mark decimals or thousands: write 1.5GiB or 1500MiB")
	}
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes > math.MaxInt64/2 {
		return 0, errors.New("write a size such as 256MiB or 4GiB")
	}
	return int64(bytes), nil
}

// ParseCapacity is Parse for the size of a disk or a memory, or their speed, which nobody gives as a few bytes.
func ParseCapacity(text string) (int64, error) {
	bytes, err := Parse(text)
	text = strings.TrimSpace(text)
	if _, notBare := strconv.ParseFloat(text, 64); err == nil && bytes == 0 {
		return 0, errors.New("write a size above zero, such as 256MiB or 4GiB")
	} else if err == nil && notBare == nil && bytes < leastBare {
		return 0, fmt.Errorf("the size has no unit: write %sMiB or %sGiB", text, text)
	}
	return bytes, err
}
