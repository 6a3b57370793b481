package driver

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

func TestOnlyAHintForOverloadShedsAJoin(t *testing.T) {
	shed := &client.ServerError{Message: "server a is overloaded", RetryAfter: time.Second}
	for err, expected := range map[error]bool{
		shed:                           true,
		fmt.Errorf("closed: %w", shed): true,
		&client.ServerError{Message: "server a has no leader", RetryAfter: time.Second}: false,
		&client.ServerError{Message: shed.Message}:                                      false,
		errors.New(shed.Message):                                                        false,
	} {
		if isShedding(err) != expected {
			t.Errorf("isShedding(%#v) is %t, expected %t", err, !expected, expected)
		}
	}
}
