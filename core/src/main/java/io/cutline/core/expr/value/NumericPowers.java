package io.cutline.core.expr.value;

import io.cutline.core.cpu.Effort;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/** Roots, powers and logarithms of numerics, correctly rounded to the scale that PostgreSQL 15 picks. */
public final class NumericPowers {
    private static final double LOG10_E = 0.434294481903252;
    private static final int GUARD_DIGITS = 30;
    private static final int MAX_EXPONENT = 6000;
    private static final int MAX_POWER_DIGITS = 131_072;
    private static final MathContext ROUGH = new MathContext(GUARD_DIGITS);
    private static final BigDecimal TENTH = new BigDecimal("0.1");
    private static final BigDecimal SMALL = new BigDecimal("0.01");

    private NumericPowers() {}

    public static BigDecimal sqrt(BigDecimal value) {
        Doubles.checkRoot(value.signum());
        int magnitude = 2 * Numerics.weight(value) + 1;
        int scale = Numerics.resultScale(magnitude, value.scale());
        return value.sqrt(digits(magnitude, scale)).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal exp(BigDecimal value) {
        return exp(value.doubleValue(), value.scale(), _ -> value);
    }

    public static BigDecimal ln(BigDecimal value) {
        int scale = Numerics.resultScale(magnitudeOfLn(value), value.scale());
        return ln(value, digits(0, scale)).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal log(BigDecimal base, BigDecimal value) {
        int magnitude = magnitudeOfLn(value) - magnitudeOfLn(base);
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw Numerics.divisionByZero();
        }
        int scale = Numerics.resultScale(magnitude, Math.max(base.scale(), value.scale()));
        MathContext digits = digits(magnitude, scale);
        return ln(value, digits).divide(ln(base, digits), scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal power(BigDecimal base, BigDecimal exponent) {
        boolean whole = exponent.stripTrailingZeros().scale() <= 0;
        Doubles.checkPower(base.signum(), exponent.signum() < 0, whole);
        if (base.signum() == 0) {
            return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0)
                    .setScale(Numerics.resultScale(0, whole ? base.scale() : 0));
        }
        // The scale hangs on this estimate, so it is rounded as PostgreSQL rounds it.
        int roughScale = Math.clamp(8 - magnitudeOfLn(base.abs()), 0, Numerics.MAX_RESULT_SCALE);
        double logarithm = ln(base.abs(), ROUGH)
                .setScale(roughScale, RoundingMode.HALF_UP)
                .multiply(exponent)
                .setScale(roughScale, RoundingMode.HALF_UP)
                .doubleValue();
        if (whole && Math.abs(exponent.doubleValue()) < 1e9) {
            return wholePower(base, exponent.intValue(), logarithm * LOG10_E);
        }
        BigDecimal result = exp(
                logarithm,
                Math.max(base.scale(), exponent.scale()),
                digits -> ln(base.abs(), digits).multiply(exponent));
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result;
    }

    private static BigDecimal wholePower(BigDecimal base, int exponent, double magnitude) {
        int scale = Numerics.resultScale(0, base.scale());
        if (magnitude > MAX_POWER_DIGITS) {
            throw Numerics.overflow();
        }
        if (magnitude < -scale - 2) {
            return BigDecimal.ZERO.setScale(scale);
        }
        MathContext digits = digits((int) magnitude, scale);
        MathContext working = new MathContext(digits.getPrecision() + GUARD_DIGITS);
        BigDecimal power = bySquaring(base, Math.abs(exponent), working);
        BigDecimal result = exponent < 0 ? BigDecimal.ONE.divide(power, working) : power;
        return result.round(digits).setScale(scale, RoundingMode.HALF_UP);
    }

    /** Unlike {@link BigDecimal#pow}, it can be stopped between its steps. */
    private static BigDecimal bySquaring(BigDecimal base, int exponent, MathContext digits) {
        if (exponent == 0) {
            return BigDecimal.ONE;
        }
        BigDecimal root = bySquaring(base, exponent / 2, digits);
        Effort.spend(root.precision());
        BigDecimal square = root.multiply(root, digits);
        return exponent % 2 == 0 ? square : square.multiply(base, digits);
    }

    /** The exponent is asked for only once its estimate has shown how many digits of it are needed. */
    private static BigDecimal exp(double estimate, int inputScale, Function<MathContext, BigDecimal> exponent) {
        if (estimate >= MAX_EXPONENT) {
            throw Numerics.overflow();
        }
        int magnitude = (int) (Math.max(estimate, -MAX_EXPONENT) * LOG10_E);
        int scale = Numerics.resultScale(magnitude, inputScale);
        MathContext digits = digits(magnitude, scale);
        BigDecimal result = estimate <= -MAX_EXPONENT ? BigDecimal.ZERO : exp(exponent.apply(digits), digits);
        return result.setScale(scale, RoundingMode.HALF_UP);
    }

    /** Halves the exponent until Taylor's series converges fast, then squares as often. */
    private static BigDecimal exp(BigDecimal exponent, MathContext digits) {
        if (exponent.abs().compareTo(SMALL) > 0) {
            return exp(exponent.divide(BigDecimal.TWO, digits), digits).pow(2, digits);
        }
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = BigDecimal.ONE;
        for (int n = 1; 2 * n <= digits.getPrecision(); n++) {
            Effort.spend(digits.getPrecision());
            term = term.multiply(exponent).divide(BigDecimal.valueOf(n), digits);
            sum = sum.add(term, digits);
        }
        return sum;
    }

    /** Takes roots until the value is near one, then sums the series of {@code 2 atanh((x - 1) / (x + 1))}. */
    private static BigDecimal ln(BigDecimal value, MathContext digits) {
        Effort.spend(digits.getPrecision());
        BigDecimal excess = value.subtract(BigDecimal.ONE);
        if (excess.abs().compareTo(SMALL) > 0) {
            return ln(value.sqrt(digits), digits).multiply(BigDecimal.TWO);
        }
        BigDecimal term = excess.divide(value.add(BigDecimal.ONE), digits);
        BigDecimal square = term.multiply(term, digits);
        BigDecimal sum = term;
        for (int n = 3; 2 * n <= digits.getPrecision(); n += 2) {
            Effort.spend(digits.getPrecision());
            term = term.multiply(square, digits);
            sum = sum.add(term.divide(BigDecimal.valueOf(n), digits), digits);
        }
        return sum.multiply(BigDecimal.TWO);
    }

    private static int magnitudeOfLn(BigDecimal value) {
        Doubles.checkLogarithm(value.signum());
        BigDecimal excess = value.subtract(BigDecimal.ONE).abs();
        if (excess.compareTo(TENTH) <= 0) {
            return excess.signum() == 0 ? 0 : excess.precision() - excess.scale() - 1;
        }
        return (int) Math.log10(Math.abs(ln(value, ROUGH).doubleValue()));
    }

    private static MathContext digits(int magnitude, int scale) {
        return new MathContext(Math.max(magnitude, 0) + scale + GUARD_DIGITS);
    }
}
