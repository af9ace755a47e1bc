package transport

// RemoveCertificateHandler makes t answer certificateMethod as release 0.3.0 does.
func (t *Transport) RemoveCertificateHandler() { t.callHandlers.Delete(certificateMethod.Name) }
