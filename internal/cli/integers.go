package cli

import (
	"fmt"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
)

// withDecimalIntegers replaces Kong's decoders of the commands' integers, which read "050" as octal.
func withDecimalIntegers() kong.Option {
	return kong.OptionFunc(func(parser *kong.Kong) error {
		for _, kind := range []reflect.Kind{reflect.Int, reflect.Int64, reflect.Uint16, reflect.Uint32} {
			if err := kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)).Apply(parser); err != nil {
				return err
			}
		}
		return nil
	})
}

func decodeDecimal(decoding *kong.DecodeContext, target reflect.Value) error {
	token, err := decoding.Scan.PopValue("integer")
	if err != nil {
		return err
	}
	value, err := strconv.ParseInt(token.String(), 10, 64)
	switch {
	case err == nil && target.CanInt() && !target.OverflowInt(value):
		target.SetInt(value)
	case err == nil && target.CanUint() && value >= 0 && !target.OverflowUint(uint64(value)):
		target.SetUint(uint64(value))
	default:
		return fmt.Errorf("expected a decimal integer that fits %v, not %.80q", target.Kind(), token.String())
	}
	return nil
}
