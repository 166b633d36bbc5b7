package wire

import "errors"

// Error is an error whose class survives encoding: errors.Is compares codes.
type Error struct {
	Code    string `cbor:"1,keyasint"`
	Message string `cbor:"2,keyasint"`
}

// NewError returns a sentinel. The code must be unique in the program.
func NewError(code, message string) error { return &Error{Code: code, Message: message} }

// ConvertError returns an Error with the message of err and the code of the first sentinel
// that err wraps, or nil if err is nil.
func ConvertError(err error) *Error {
	if err == nil {
		return nil
	}
	converted := &Error{Message: err.Error()}
	if sentinel, ok := errors.AsType[*Error](err); ok {
		converted.Code = sentinel.Code
	}
	return converted
}

// ToError returns e as an error, or nil if e is nil.
func (e *Error) ToError() error {
	if e == nil {
		return nil
	}
	return e
}

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an Error with the same non-empty code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && e.Code != "" && e.Code == other.Code
}
