package io.cutline.core.expr.value;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A template of {@code to_char} for a number, such as {@code FM999,990.00}. */
public final class NumberTemplate {
    /** A quotation, an escaped quote, a field, or one character. */
    private static final Pattern PART = Pattern.compile(
            "\"(?:\\\\.|[^\"])*+\"?|\\\\\"|FM|fm|MI|mi|PR|pr|PL|pl|SG|sg|SP|sp|RN|rn|TH|th|EEEE|eeee|.",
            Pattern.DOTALL);

    /** A quote, or a backslash with the character that it escapes. */
    private static final Pattern QUOTING = Pattern.compile("\"|\\\\(.)", Pattern.DOTALL);

    private static final Set<String> REFUSED = Set.of("PL", "SG", "SP", "RN", "TH", "EEEE", "V", "B", "C");
    private static final Set<String> SIGNS = Set.of("S", "MI", "PR");
    private static final int LONGEST = 1000;

    /** Fields in upper case, with "." for D and "," for G. Any other text follows a double quote. */
    private final List<String> parts;

    /** The template's nines and zeros, before and after its point. */
    private final String whole;

    private final String fraction;
    private final boolean unpadded;

    /** S, MI, PR or nothing. */
    private final String sign;

    public NumberTemplate(String template) {
        if (template.length() > LONGEST) {
            throw ErrorCode.TOO_LARGE.error("a number's template may have at most ", LONGEST, " characters");
        }
        parts = PART.matcher(template)
                .results()
                .map(MatchResult::group)
                .map(NumberTemplate::normalized)
                .toList();
        String[] digits = parts.stream()
                .filter(NumberTemplate::isOfNumber)
                .collect(Collectors.joining())
                .split("\\.", -1);
        List<String> signs = parts.stream().filter(SIGNS::contains).toList();
        boolean prAfterMi = signs.contains("MI") && signs.lastIndexOf("PR") > signs.indexOf("MI");
        if (signs.size() > 1 && !signs.contains("S") && !prAfterMi) {
            throw unsupported("a second sign");
        } else if (digits.length > 2 || signs.size() > 1) {
            throw ErrorCode.SYNTAX_ERROR.error("a template may have only one decimal point and one sign");
        }
        whole = digits[0];
        fraction = digits.length > 1 ? digits[1] : "";
        if (digits.length > 1 && fraction.isEmpty()) {
            throw unsupported("a point with no digit after it");
        }
        unpadded = parts.contains("FM");
        sign = signs.isEmpty() ? "" : signs.getFirst();
        int signAt = parts.indexOf(sign);
        boolean leads = parts.stream().limit(Math.max(0, signAt)).noneMatch(NumberTemplate::isOfNumber);
        if ((!leads || sign.equals("PR")) && parts.stream().skip(signAt).anyMatch(NumberTemplate::isOfNumber)) {
            throw unsupported(sign + " before digits");
        }
    }

    private static String normalized(String part) {
        String upper = Letters.ASCII.upper(part);
        if (REFUSED.contains(upper)) {
            throw unsupported(part);
        }
        return switch (upper) {
            case "9", "0", ".", ",", "FM", "S", "MI", "PR" -> upper;
            case "D" -> ".";
            case "G" -> ",";
            // The C locale has no symbol of currency.
            case "L" -> "\" ";
            default -> '"' + QUOTING.matcher(part).replaceAll("$1");
        };
    }

    private static CutlineException unsupported(String what) {
        return ErrorCode.UNSUPPORTED.error(what, " in a number's template is not supported");
    }

    private static boolean isOfNumber(String part) {
        return part.equals("9") || part.equals("0") || part.equals(".");
    }

    public String print(BigDecimal value) {
        BigDecimal rounded = value.setScale(fraction.length(), RoundingMode.HALF_UP);
        return print(rounded.abs(), rounded.signum() < 0);
    }

    /** @param precision the digits that its type is good for. No more are shown after the point */
    public String print(double value, int precision) {
        BigDecimal exact = Double.isFinite(value) ? new BigDecimal(Math.abs(value)) : Numerics.of(value);
        int scale =
                Math.clamp(precision - exact.setScale(0, RoundingMode.HALF_EVEN).precision(), 0, fraction.length());
        if (scale < fraction.length()) {
            throw unsupported("more digits than a floating-point number has");
        }
        return print(exact.setScale(scale, RoundingMode.HALF_EVEN), Math.copySign(1, value) < 0);
    }

    private String print(BigDecimal magnitude, boolean negative) {
        String digits = digits(magnitude);
        // As in PostgreSQL, S leads only if some digit stands between it and the point.
        boolean signLeads = !sign.equals("S")
                || (!whole.isEmpty()
                        && parts.subList(0, parts.indexOf("S")).stream().noneMatch(NumberTemplate::isOfNumber));
        StringBuilder text = new StringBuilder();
        // A zero that is there only so that the point does not stand alone takes no comma.
        boolean bareZero = digits.strip().equals("0.") && !whole.contains("0");
        int place = 0;
        int numberEnd = -1;
        for (String part : parts) {
            if (isOfNumber(part)) {
                char digit = place < digits.length() ? digits.charAt(place) : ' ';
                place++;
                if (digit == ' ') {
                    text.append(blank());
                } else {
                    text.append(numberEnd < 0 && signLeads ? leadingSign(negative) : "")
                            .append(digit);
                    numberEnd = text.length();
                }
            } else {
                text.append(
                        switch (part) {
                            case "," ->
                                numberEnd >= 0
                                                && !bareZero
                                                && digits.charAt(Math.min(place, digits.length()) - 1) != '.'
                                                && place <= digits.length()
                                        ? ","
                                        : blank();
                            case "MI" -> negative ? "-" : blank();
                            case "FM", "S", "PR" -> "";
                            default -> part.substring(1);
                        });
            }
        }
        String trailing = sign.equals("PR") ? (negative ? ">" : blank()) : signLeads ? "" : negative ? "-" : "+";
        return numberEnd < 0
                ? text.toString()
                : text.insert(numberEnd, trailing).toString();
    }

    /** A character for each digit and the point of the template, with blanks for leading zeros, and no trailing ones that are dropped. */
    private String digits(BigDecimal magnitude) {
        String[] halves = magnitude.toPlainString().split("\\.", -1);
        String point = parts.contains(".") ? "." : "";
        if (halves[0].length() > whole.length()) {
            return "#".repeat(whole.length()) + point + "#".repeat(fraction.length());
        }
        int kept = fraction.length();
        while (unpadded && kept > 0 && halves[1].charAt(kept - 1) == '0' && fraction.lastIndexOf('0') < kept - 1) {
            kept--;
        }
        int least = whole.contains("0") ? whole.length() - whole.indexOf('0') : kept > 0 ? 0 : 1;
        String shown = halves[0].equals("0") ? "" : halves[0];
        shown = "0".repeat(Math.max(0, least - shown.length())) + shown;
        return " ".repeat(whole.length() - shown.length())
                + shown
                + point
                + (kept > 0 ? halves[1].substring(0, kept) : "");
    }

    private String leadingSign(boolean negative) {
        return switch (sign) {
            case "MI" -> "";
            case "S" -> negative ? "-" : "+";
            case "PR" -> negative ? "<" : blank();
            default -> negative ? "-" : blank();
        };
    }

    private String blank() {
        return unpadded ? "" : " ";
    }
}
