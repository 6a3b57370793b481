//go:build !linux

package cpu

import "errors"

// swapNiceValue fails, because only Linux has a nice value for each thread.
func swapNiceValue(int) (int, error) { return 0, errors.ErrUnsupported }
